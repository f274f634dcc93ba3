package cli

import (
	"fmt"
	"math/big"
	"strings"
)

// normalizeIntegers removes the leading zeros from the value of an integer flag or a list of integers, and refuses
// other bases than 10. pflag would parse a zero-padded number as octal.
func normalizeIntegers(flagType, text string) (string, error) {
	switch strings.TrimRight(strings.TrimSuffix(flagType, "Slice"), "0123456789") {
	case "int", "uint":
	default:
		return text, nil
	}
	elements := strings.Split(text, ",")
	for index, element := range elements {
		number, isValid := new(big.Int).SetString(element, 10)
		if !isValid {
			return "", fmt.Errorf("%q is not a decimal integer", element)
		}
		elements[index] = number.String()
	}
	return strings.Join(elements, ","), nil
}
