# A second node at a switch's position gave wrong links

**Found by** a model tester. An OpenStreetMap way with a node exactly at its switch imported with exit status 0 and the wrong connections.

**Cause.** A leg's heading was taken toward its next node. Over a distance of 0 that is always east.

**Fix.** Consecutive nodes at one position count as one node where more than 2 legs meet. That also covers a junction whose legs are divided between two such nodes.

**Tests.** `a_second_node_at_a_switch_does_not_change_its_links` and `a_switch_that_is_mapped_as_two_nodes_at_one_position_has_its_links` in
`crates/layout-import/src/osm/tests.rs`.

**Cost.** Two more passes over the ways. Only maps with this flaw get another digest.
