import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parent.parent / "scripts" / "check_mir.py"
MIR = """fn remove(_1: &mut usize, _2: u64) -> () {
    let _3: bool;
    let mut _4: usize;
    bb0: {
        COMPARISON
        _4 = copy _3 as usize (IntToInt);
        (*_1) = Sub(copy (*_1), move _4);
        switchInt(copy _2) -> [0: bb1, otherwise: bb2];
    }
}
"""


@pytest.mark.parametrize(
    ("comparison", "expected_count"), [("_3 = Ne(copy _2, const 0_u64);", 0), ("nop;", 1)]
)
def test_reports_a_deleted_comparison(tmp_path, comparison, expected_count):
    path = tmp_path / "crate.mir"
    path.write_text(MIR.replace("COMPARISON", comparison))
    result = subprocess.run([SCRIPT, path], capture_output=True, text=True, check=False)
    assert result.returncode == expected_count
    assert f"miscompiled_count={expected_count}" in result.stdout
