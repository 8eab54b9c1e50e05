"""The permission and the distance of both clients against one model, in one area and in three."""

import pytest
from permission_model import PermissionModel
from scripted_devices import start_rust_process
from scripted_trains import PythonTrain, RustTrain
from test_model import PRINTED_CALL_COUNT, SEED_COUNT

STEP_COUNT = 150


@pytest.fixture(scope="module", params=["python", "rust"])
def train(request):
    if request.param == "python":
        yield PythonTrain()
    else:
        with start_rust_process("scripted_train") as process:
            yield RustTrain(process)


@pytest.mark.parametrize("area_count", [1, 3])
def test_permission_equals_that_of_the_model(train, area_count):
    permitted_count = lapsed_rear_count = 0
    for seed in range(SEED_COUNT):
        model = PermissionModel(train, area_count, seed)
        try:
            model.run(STEP_COUNT)
        except AssertionError as error:
            print(*model.calls[-PRINTED_CALL_COUNT:], sep="\n")
            error.add_note(f"seed={seed}")
            raise
        permitted_count += model.permitted_count
        lapsed_rear_count += model.lapsed_rear_count
    assert permitted_count >= 5 * SEED_COUNT
    assert lapsed_rear_count >= SEED_COUNT // 5 or area_count == 1
