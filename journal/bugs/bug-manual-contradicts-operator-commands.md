# The manual contradicted seven commands

A model tester ran the manual as written.

| Contradiction | Resolution |
|---|---|
| A repeated `close --id` printed both `Refused` and `Already imposed`. | A repeated part only says `Already imposed`, as in a network. Status 3 stays for the scripts of 0.4.0, and the page states it. Test: `a_repeated_closure_checks_the_parts_that_were_already_imposed`. |
| In a network, `change prepare` refused the files of a new partition, whose borders have provisional identifiers. | It replaces them by those of `network.toml`, also in `--neighbour-layout`, before it checks the borders. Test: `area_of_a_new_partition_is_prepared_with_the_networks_cluster_ids`. |
| A rehearsal needs `--accept-data-loss` besides `--unsigned`. | The page says so. An unsigned epoch can be signed later, so `--unsigned` must not imply consent to a loss. |
| `stop --route` across a border needs `routes.json`. | The page lists it. |
| `change confirm` can exit with 1 after the change is applied. | `--help` says so. |
| No page said how to revoke an observer. | The example says it. |
| `keys issue` needs the new `changes.bin`. | The page says so. |
