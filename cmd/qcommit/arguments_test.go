package main

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/qcommit/qcommit/cmd/internal/cli"
)

// parseCommandLine validates a command line without running the command.
func parseCommandLine(t *testing.T, path []string, arguments ...string) (*cobra.Command, error) {
	root := newRootCommand()
	command, _, err := root.Find(path)
	if err != nil {
		t.Fatal(err)
	}
	command.Args = cobra.ArbitraryArgs
	command.PreRunE = nil
	command.RunE = func(*cobra.Command, []string) error { return nil }
	command.Flags().VisitAll(func(flag *pflag.Flag) { flag.Annotations = nil })
	root.SetArgs(slices.Concat(path, arguments))
	root.SetOut(io.Discard)
	return command, root.ExecuteContext(t.Context())
}

func visitSubcommands(command *cobra.Command, visit func(path []string, command *cobra.Command)) {
	for _, subcommand := range command.Commands() {
		visit(strings.Fields(subcommand.CommandPath())[1:], subcommand)
		visitSubcommands(subcommand, visit)
	}
}

func runForEachFlag(t *testing.T, test func(t *testing.T, path []string, flag *pflag.Flag)) {
	visitSubcommands(newRootCommand(), func(path []string, command *cobra.Command) {
		runTest := func(flag *pflag.Flag) {
			t.Run(strings.Join(path, " ")+" --"+flag.Name, func(t *testing.T) { test(t, path, flag) })
		}
		command.LocalFlags().VisitAll(runTest)
		command.InheritedFlags().VisitAll(runTest)
	})
}

func checkRefusal(t *testing.T, expectedText string, path []string, arguments ...string) {
	t.Helper()
	if _, err := parseCommandLine(t, path, arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%q %q: error = %v; expected one with %q", path, arguments, err, expectedText)
	}
}

func TestEveryRepeatedFlagAccumulatesOrIsRefused(t *testing.T) {
	runForEachFlag(t, func(t *testing.T, path []string, flag *pflag.Flag) {
		option := "--" + flag.Name + "="
		if flagType := flag.Value.Type(); strings.HasSuffix(flagType, "Slice") || strings.HasSuffix(flagType, "Array") {
			command, err := parseCommandLine(t, path, option+"1", option+"2")
			if actual := command.Flag(flag.Name).Value.String(); err != nil || actual != "[1,2]" {
				t.Errorf("value = %s, error = %v; expected [1,2]", actual, err)
			}
			return
		}
		for _, value := range []string{flag.DefValue, "1", "json", "auto", "0/1", "https://a.example"} {
			if _, err := parseCommandLine(t, path, option+value); err == nil {
				checkRefusal(t, "is repeated", path, option+value, option+"12345")
				return
			}
		}
		t.Error("the test has no valid value for the flag")
	})
}

func TestEveryEmptyFlagAndVariableIsRefused(t *testing.T) {
	runForEachFlag(t, func(t *testing.T, path []string, flag *pflag.Flag) {
		checkRefusal(t, "is empty", path, "--"+flag.Name+"=")
		if flag.Value.Type() == "stringSlice" {
			checkRefusal(t, "is empty", path, "--"+flag.Name+"=a,")
		}
		t.Setenv(cli.GetVariableName(flag), "")
		checkRefusal(t, cli.GetVariableName(flag)+" is empty", path)
	})
}

func TestEveryEmptyArgumentExceptAMessageIsRefused(t *testing.T) {
	visitSubcommands(newRootCommand(), func(path []string, command *cobra.Command) {
		checkRefusal(t, "argument 1 is empty", path, "")
		if command.Name() != "commit" {
			checkRefusal(t, "argument 2 is empty", path, "a", "")
		}
	})
	if _, err := parseCommandLine(t, []string{"commit"}, "session", ""); err != nil {
		t.Errorf("an empty message is refused: %v", err)
	}
}

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	runForEachFlag(t, func(t *testing.T, path []string, flag *pflag.Flag) {
		if !strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
			return
		}
		command, err := parseCommandLine(t, path, "--"+flag.Name+"=0100")
		if actual := strings.Trim(command.Flag(flag.Name).Value.String(), "[]"); err != nil || actual != "100" {
			t.Errorf("value = %s, error = %v; expected 100", actual, err)
		}
		checkRefusal(t, "not a decimal integer", path, "--"+flag.Name+"=0x10")
	})
}
