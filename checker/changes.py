"""Checks that the devices which a change adds or retires are served only while they exist."""

import numpy as np

from .model import DeviceClass, Outcome, Report
from .order import Order


def check_device_lifetimes(order: Order, report: Report) -> None:
    header, answers = order.history.header, order.history.answers
    # A change takes effect at the end of its batch.
    last_heights = {
        header.get_device(DeviceClass.SENSOR, block): height
        for block, height in header.retired_heights.items()
    }
    is_changed = np.isin(answers.device, list(last_heights)) | (
        answers.device >= header.initial_device_count
    )
    for row in np.flatnonzero(is_changed & (answers.outcome <= Outcome.SESSION_OPENED)).tolist():
        device, height = int(answers.device[row]), int(answers.height[row])
        device_class, index = header.classify_device(device)
        if index >= header.get_configuration(height).device_counts[device_class]:
            report.add_violation("rules", f"device={device} does not exist at height={height}")
        elif height > last_heights.get(device, height):
            report.add_violation("rules", f"block={index} is retired at height={height}")
