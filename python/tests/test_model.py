"""Both clients against one model, with seeded random events in virtual time."""

import os

import pytest
from device_model import DispatcherModel, SensorModel, TrainModel
from scripted_devices import PythonDevice, RustDevice, start_rust_process

SEED_COUNT = int(os.environ.get("VUMARA_MODEL_SEED_COUNT", "100"))
STEP_COUNT = 100
PRINTED_CALL_COUNT = 60


@pytest.fixture(scope="module", params=["python", "rust"])
def device(request):
    if request.param == "python":
        yield PythonDevice()
    else:
        with start_rust_process() as process:
            yield RustDevice(process)


@pytest.mark.parametrize("model_type", [SensorModel, TrainModel, DispatcherModel])
def test_device_keeps_the_invariants(device, model_type):
    for seed in range(SEED_COUNT):
        model = model_type(device, seed)
        try:
            model.run(STEP_COUNT)
        except AssertionError as error:
            print(*model.calls[-PRINTED_CALL_COUNT:], sep="\n")
            error.add_note(f"seed={seed}")
            raise
