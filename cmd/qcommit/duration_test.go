package main

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func listDurationFlags(command *cobra.Command) (flags []*pflag.Flag) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "duration" {
			flags = append(flags, flag)
		}
	})
	for _, subcommand := range command.Commands() {
		flags = append(flags, listDurationFlags(subcommand)...)
	}
	return flags
}

func TestEveryDurationFlagAcceptsDays(t *testing.T) {
	flags := listDurationFlags(newRootCommand())
	if len(flags) == 0 {
		t.Fatal("found no duration flag")
	}
	for _, flag := range flags {
		for text, expected := range map[string]string{
			"30d": "30d", "1.5d": "1d12h", "2w": "14d", "720h": "30d", "30m": "30m", "1.5s": "1s500ms", "0": "0",
		} {
			if err := flag.Value.Set(text); err != nil || flag.Value.String() != expected {
				t.Errorf("--%s %s gives %s and error %v, expected %s", flag.Name, text, flag.Value, err, expected)
			}
		}
		for _, text := range []string{"", "30", "1mo", "1y", "d", "213504d", "106751d106751d"} {
			if flag.Value.Set(text) == nil {
				t.Errorf("--%s %q gives %s, expected an error", flag.Name, text, flag.Value)
			}
		}
	}
}
