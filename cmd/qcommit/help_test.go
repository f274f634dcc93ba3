package main

import "testing"

func TestEveryCommandExceptVersionHasAHelpGroup(t *testing.T) {
	for _, command := range newRootCommand().Commands() {
		if command.GroupID == "" && command.Name() != "version" {
			t.Errorf("commandGroups lacks the command %s", command.Name())
		}
	}
}
