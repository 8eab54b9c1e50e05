# Showing whether an order is complete

## Problem

A model used the control room as a dispatcher would, with each area's own key file. Half of a border closure read "In force", and a stop that missed its train had no warning. Areas share no state, and a part said nothing of the others: its tag was only a hash, and `--area` omitted even that.

## Options

| Where an order states its areas | Result |
|---|---|
| A field of the restriction, in the voted rules | Four implementations and a new format, for a value that no rule reads |
| The control room infers them from the borders | A closure that ends at a border is complete. One for distant areas has no border. |
| Area names in the reason | Readable, but 256 areas do not fit 200 bytes. |
| **A bit mask in the reason, before the existing hash** | Chosen. It takes at most 91 bytes, and consoles of 0.5.0 still recognize the hash. |

The hash covers the identifier, the kind and the set of selectors. It omits the areas, the keys and `--area`, so dispatchers with different files get the same one, and an order needs the union of its parts' areas. Parts must also have the same reason. At first they needed only the hash, so that a second dispatcher could retype it, and a tester had one gang's closure complete another's.
A long reason used to drop the tag. It is now shortened, because refusing it would refuse a stop.

A stop of a train needs no tag. It is missing in distant areas as a rule, since a dispatcher has no keys there, so the control room asks only for the areas that the train can reach.

## Not solved

A console that lacks a change, and cannot reach that area, omits it from the mask. It says `NOT CHECKED` or `INCOMPLETE`, but the control room cannot know.
