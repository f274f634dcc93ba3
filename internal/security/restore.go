package security

import "github.com/qcommit/qcommit/internal/api/tenanttable"

// HasIssuedTokens reports whether table has a token that is in no file.
func HasIssuedTokens(table *tenanttable.Table) bool {
	for _, value := range table.ListValues(tenanttable.KindToken, "") {
		if record := tokenRecord(value); record != revokedRecord && !record.isFromFile() {
			return true
		}
	}
	return false
}

func isTokenKind(kind tenanttable.Kind) bool {
	return kind == tenanttable.KindToken || kind == tenanttable.KindTokenName || kind == kindFileToken
}

// RemoveTokens returns table without a valid token. Its revocations of the tokens in files remain.
func RemoveTokens(table *tenanttable.Table) *tenanttable.Table {
	return newTable(table.GetVersion(), selectChanges(table, func(change tenanttable.Change) bool {
		return !isTokenKind(change.Kind) || tokenRecord(change.Value) == revokedRecord
	}))
}

// ReplaceTokens returns table with the tokens and the version of source.
func ReplaceTokens(table, source *tenanttable.Table) *tenanttable.Table {
	return newTable(source.GetVersion(), append(
		selectChanges(table, func(change tenanttable.Change) bool { return !isTokenKind(change.Kind) }),
		selectChanges(source, func(change tenanttable.Change) bool { return isTokenKind(change.Kind) })...))
}

func selectChanges(table *tenanttable.Table, isSelected func(tenanttable.Change) bool) (changes []tenanttable.Change) {
	for change := range table.GetSnapshot().ListChanges() {
		if isSelected(change) {
			changes = append(changes, change)
		}
	}
	return changes
}

func newTable(version uint64, changes []tenanttable.Change) *tenanttable.Table {
	table, _ := tenanttable.GetEmptyTable().ApplyBatches(tenanttable.NewBatch(0, version, changes)) // It is a snapshot.
	return table
}
