# The switch controller, and its history checks

A controller must keep the three obligations of rule 31, and an application should have no way to break them by a wrong call.

## The client

These were decided on paper.

| Question | Options | Choice |
|---|---|---|
| Who names the executed serial | The application; the client | The client, from `is_moving`. An application could name the first of two overlapping commands for the second. |
| How a command is handed out | In an event; by a call | By a call, which checks the 1 s limit. An event can wait in its queue. |
| An unchanged report while one is unanswered | Send it; drop it | Drop it for 1 s. An application that reports more often than the round trip would supersede every command. |
| An observation from before the session | Keep it; ask for another | Ask. Another process may have moved the switch since. |
| The last serial after a recovery | Forget it; keep it | Keep it. Rule 28 gives each pending command a serial of the new epoch. |
| Where a controller learns its block | The cluster file; the key file; the answer to its open | The answer, which is certified. Links carry no roles, so an older cluster file lacks added controllers. |

A network's train did not extend its path while any held block had `is_stopped`, which used to mean a stop order. Its switches would have moved one after another.
It now extends within that block's area, which itself refuses if the cause is a stop. The gain in distance was not measured separately.

## The checker

Controllers' inputs and certificates are ordinary records. The checker tracks no pending command, only whether one is certainly or possibly pending, since an unanswered
request can replace it at any position. A switch report's age is judged by the code for a sensor's `Clear`.

Of 1,000 replies to trains with one altered byte, it detected 999. Random histories with switches found three defects of the checker:

| Defect | Seeds of 4,000 | Needs switches |
|---|---|---|
| The order of grants ignored that a clamp makes a ticket's entry unavailable. | At least 8 | Yes |
| A ticket could not be due if the requesting train released its entry in that request. | 2 | No |
| Unbounded recursion, if an unanswered permit preceded the first answer and a train was unrecorded | 0; it appeared with 8,000 | No |
