"""An append of the Claude store fails in an outage, and another worker loads the session before the retry."""

from harness.vitest import find_failure
from harness.workspace import run_script

TEST_NAME = "another worker loads a failed batch before its retry"

run_script(lambda workspace: find_failure(workspace, "claude-outages.test.ts", TEST_NAME))
