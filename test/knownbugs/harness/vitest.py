"""Runs the tests of the TypeScript SDK that are expected to fail."""

import json
import subprocess

from harness.workspace import IS_CONTROL


def find_failure(workspace, file_name, test_name):
    """Returns a description if the test.fails named test_name fails, or None. --control runs nothing."""
    if IS_CONTROL:
        return None
    path = workspace.get_path("results.json")
    arguments = ["run", f"test/{file_name}", "--testNamePattern", test_name, "--reporter=json", f"--outputFile={path}"]
    subprocess.run(["node_modules/.bin/vitest", *arguments], cwd="sdk/typescript", check=False)
    with open(path) as file:
        results = json.load(file)
    assert results["numPassedTests"] + results["numFailedTests"] == 1, f"expected one test named {test_name!r}"
    return f'the test "{test_name}" fails' if results["numPassedTests"] else None
