# Voting on every rule

## Problem

At b7aab04, execution rewrote a request for withheld and retired blocks, showed the monitor the rewritten one, and edited the reply after the check.
Shared code also converted the snapshot for a change and for a recovery. So one defect in an exclusion rule would have been signed by all 7 replicas.

## Decision

The `Authority` trait takes events: `open_session`, `expire_commands`, `apply_change` and `apply_recovery`, beside reports, commands and requests. All
rule state is in the snapshot. Execution only dates inputs.

| Question | Options | Choice |
|---|---|---|
| Names, reasons and paging | A wrapper round a second, smaller trait; shared types that each implementation holds | Shared types (`Texts`, `build_page`). The wrapper needed a dozen forwarding methods, and would have edited replies. |
| One list of claims | `Claim { train, block, kind }` in the snapshot; one notion with separate records | Separate records. A block can be reserved for one train and withheld for another, a handover is a field of a released reply, and a queued claim depends on who asks. The rules share the notions of holder and rival. |
| The stop after a recovery | A hold with its own commands; ordinary restrictions without an owner | Restrictions. A reply's `stop_order` needs an identifier anyway, and listing, lifting, the audit log and the control room need no new case. Raised quotas and reserved identifiers are gone. |
| A stopped train's obstacle | A new `Obstacle`; `Closed` with the stop's identifier | `Closed`, which released clients decode |
| A recall | `is_stopped` on the block; an optional reply format; an obstacle inside the authority | The obstacle. `is_stopped` would brake a train that cannot stop short, and an optional format doubles every request. |

## What the four implementations found

Four model instances changed one implementation each, from the specification. They found two mistakes in the reference model: it marked a recovery's
stop as reused, and revoked the keys of a retired sensor. Two implementations shared the second mistake, one of them because its author followed the failing
test instead of the specification. So a model that authors can test against also correlates them.

Hostile requests seldom queue: in 200 histories, a block was queued for an overtaken train 9 times, and a dependency passed a claim twice. A fifth of the
histories now have orderly traffic over crossings.

## How later features fit

None of this is built.

| Feature | Events and state |
|---|---|
| Notifications | They grant nothing, so shared code can derive them without a vote: a release concerns the block's sensor, a `Clear` the trains whose last reply named the block as their obstacle, a stop the holders. |
| Entering an area | A train has several runs in place of one `path`. `Enter` is rule 7 with nothing retained, and takes tickets like any request. |
| A mark beyond a border | A ticket that the train keeps without taking its blocks. It already expires, and already yields to the trains that it waits for. |
| Switches | A controller's report is an event, and each switch has its last command and detection in the snapshot. Commands are numbered by `Serial`. An unproven position shows as `is_stopped`. |
