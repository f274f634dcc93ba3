package main

import (
	"slices"

	"github.com/spf13/cobra"
)

// commandGroups are the sections of the help text, one per audience.
var commandGroups = []struct {
	title        string
	commandNames []string
}{
	{"Use sessions:", []string{"commit", "read", "watch", "stat", "list", "delete"}},
	{"Operate a cluster:", []string{
		"node", "init", "credentials", "status", "settings", "flush", "split", "decommission", "upgrade",
	}},
	{"Move, protect and recover data:", []string{"import", "export", "backup", "verify", "recover", "extract"}},
	{"Develop and evaluate:", []string{"demo", "dev", "bench", "fakestore"}},
}

func groupCommands(root *cobra.Command) {
	for _, group := range commandGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range root.Commands() {
			if slices.Contains(group.commandNames, command.Name()) {
				command.GroupID = group.title
			}
		}
	}
}
