package cli

import (
	"encoding/json"
	"fmt"
	"io"
)

// PrintJSON writes value as one line.
func PrintJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// PrintReport prints the report of a verifying command, and returns an error if it has violations.
// PrintReport writes the report of a verification, and returns an error if violationCount is positive.
func PrintReport(output io.Writer, report interface{ PrintText(io.Writer) }, violationCount int64, isJSON bool) error {
	if !isJSON {
		report.PrintText(output)
	} else if err := PrintJSON(output, report); err != nil {
		return err
	}
	if violationCount > 0 {
		return fmt.Errorf("verification found %d violations", violationCount)
	}
	return nil
}
