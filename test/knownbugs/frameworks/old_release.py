"""Provides release 0.3.0 from the Git history."""

import os
import subprocess

RELEASE_COMMIT = "bd29a1d"


def extract_release(output_directory):
    os.makedirs(output_directory)
    archive = subprocess.run(["git", "archive", RELEASE_COMMIT], check=True, capture_output=True).stdout
    subprocess.run(["tar", "-x", "-C", output_directory], input=archive, check=True)
    return output_directory


def build_release(output_directory):
    """Returns QCOMMIT_OLD_BINARY if it is set, and otherwise the path of a new build."""
    if path := os.environ.get("QCOMMIT_OLD_BINARY"):
        return path
    subprocess.run(
        ["go", "build", "-C", extract_release(output_directory), "-trimpath", "-o", "qcommit", "./cmd/qcommit"],
        check=True,
    )
    return os.path.join(output_directory, "qcommit")
