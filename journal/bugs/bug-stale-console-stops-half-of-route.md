# A console that had missed a change stopped half of a route

- **Found by** a model tester.
- **Symptom.** A change declared a route's name in a second area. `stop --route` stopped only the first, with status 0.
- **Cause.** Only prefixes and rectangles counted as selectors that a change can extend to another area.
- **Fix.** Routes count too, in the areas for which the console has keys. Counting them in all areas was the first version: a second model tester showed that any distant change then made every order for a route incomplete.
- **Test.** `stop_reaches_an_area_that_has_declared_its_route_since`.
- **Cost.** An order for a route asks the neighbouring areas, and is incomplete while one is down. A part that a change declares in a distant area is not noticed.
