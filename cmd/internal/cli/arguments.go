package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Three rules hold for the input of every command:
//
//  1. No value is dropped. A list flag accumulates its values, and any other flag refuses a second value.
//  2. No flag, list element, argument or environment variable is empty. A shell expands an unset variable to an
//     empty value, and the default that would apply instead is often the widest scope.
//  3. Integers are decimal, even with leading zeros.

// DataArgumentsAnnotation marks a command whose arguments after the first are user data, which can be empty.
const DataArgumentsAnnotation = "data-arguments"

// strictValue applies these rules to a flag.
type strictValue struct {
	pflag.Value
	// previousText is empty until the flag is set.
	previousText string
}

// Set implements pflag.Value.
func (v *strictValue) Set(text string) error {
	list, isList := v.Value.(pflag.SliceValue)
	if text == "" {
		return errors.New("the value is empty; omit the flag for its default")
	}
	if !isList && v.previousText != "" && v.previousText != text {
		return errors.New("the flag is repeated, but takes only one value")
	}
	v.previousText = text
	text, err := normalizeIntegers(v.Type(), text)
	if err != nil {
		return err
	}
	if err := v.Value.Set(text); err != nil {
		return err
	}
	if isList && slices.Contains(list.GetSlice(), "") {
		return errors.New("an element of the list is empty")
	}
	return nil
}

// WrapFlagValues adds the rules to every flag of command and its subcommands, and the units d and w to durations.
func WrapFlagValues(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "duration" {
			flag.Value = durationWithDays{flag.Value}
			flag.DefValue = flag.Value.String()
		}
		if flag.DefValue == "[]" {
			flag.DefValue = "" // The help text omits an empty list only for pflag's own types.
		}
		flag.Value = &strictValue{Value: flag.Value}
	})
	for _, subcommand := range command.Commands() {
		WrapFlagValues(subcommand)
	}
}

func checkEmptyArguments(command *cobra.Command, arguments []string) error {
	_, hasDataArguments := command.Annotations[DataArgumentsAnnotation]
	index := slices.Index(arguments, "")
	if index < 0 || index > 0 && hasDataArguments {
		return nil
	}
	return fmt.Errorf("argument %d is empty; usage: %s", index+1, command.UseLine())
}

func GetVariableName(flag *pflag.Flag) string {
	return "QCOMMIT_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

// applyEnvironment sets each flag that is absent from the command line from its QCOMMIT_ variable.
func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if err == nil && !flag.Changed {
			err = applyVariable(flags, flag)
		}
	})
	return err
}

func applyVariable(flags *pflag.FlagSet, flag *pflag.Flag) error {
	name := GetVariableName(flag)
	value, isSet := os.LookupEnv(name)
	if !isSet {
		return nil
	}
	if value == "" {
		return fmt.Errorf("environment variable %s is empty; unset it for the default of --%s", name, flag.Name)
	}
	if err := flags.Set(flag.Name, value); err != nil {
		return fmt.Errorf("environment variable %s: %w", name, err)
	}
	return nil
}

// GetNodeArguments returns the arguments after "--", and refuses any before it.
func GetNodeArguments(command *cobra.Command, arguments []string) ([]string, error) {
	if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
		return nil, fmt.Errorf("unexpected argument %q; node flags follow --", arguments[0])
	}
	return arguments, nil
}
