# Three replaced keys forge a grant for a device that was offline (open)

**Found by** a model tester.

**How it shows.** While a train is cut off, 3 replicas' key files are stolen and replaced, one at a time. Their holder then answers the
train's next request, and it enters an occupied block.

**Cause.** The device knows only its last configuration, and the attacker has all that 3 of its replicas had.

**Attempt.** [Seals and key proofs](bug-votes-outlive-their-process.md) stop old frames and old secrets once the device has the link. They do
not stop this: a stolen key file makes valid seals, which state the old configuration.

**Why no fix exists.** Take two runs in which the device is cut off for the same time, and then reaches only replicas 4, 5 and 6.

1. Nothing has changed, and all replicas are correct. The device must accept the 3 matching answers: the requirements call that a saved
   grant, and service resumes by itself.
2. The 3 key files were stolen and replaced in turn. The attacker runs the 3 replicas' programs with them, on a state of its choice.

The device receives the same bytes at the same times in both, so it accepts in both. A larger quorum after a pause only raises the number of
thefts, and above 5 two crashes stop the device. Keys that evolve do not help, since the thief evolves its copy. A configuration that expires
needs a renewal that the old keys cannot give. That is a channel outside the replicas, or a key whose single theft forges everything, and
every device then stops when the renewal is missed.

**What helps.** Copying `changes.bin` to the devices after a theft is such a channel (docs/reconfiguration.md, The chain).

**Test.** The case `replaced_keys_forge_answer_for_offline_device`, an expected failure.

**Second review.** Another model checked the argument, and found no gap. The device's whole state is what it held before the thefts, and the thief holds
every secret that the 3 replicas held then, so no message can separate the two runs. It needs the device to reach no correct replica: one Link frame ends the attack.
