# Trains that left an area raised a critical alert

- **Found by:** A model tester.
- **Symptom:** `VumaraDevicesUnserved` fired when over 10% of the trains crossed a border or deregistered, or a change retired sensors. It ended after 2 min while trains were still unserved, and missed a gradual loss.
- **Cause:** The rule compared the active devices with their own recent maximum.
- **Fix:** It compares the silent trains with those that hold blocks, which are two new gauges, and the active sensors with the live ones.
- **Test:** `deploy/alerts_test.yml`, and `exports_the_trains_that_hold_blocks_without_a_request`.
- **Cost:** A lost train counts after its permission has lapsed, in 20 s instead of 8 s.
