// Package clusterformat is the only mechanism by which nodes of different releases agree on what they write.
//
// A binary supports the versions from Oldest to Newest, and announces Newest to its peers. The cluster map holds the
// active version, which never decreases, and which only "qcommit upgrade finalize" raises above Oldest.
//
//  1. No node writes anything, to a disk, the bucket or a peer, that needs more than the active version.
//  2. A node refuses every peer that announces less than the active version.
//  3. A version becomes active only after every member has prepared it: its disk then refuses older binaries.
//
// Stored data is a separate matter: a binary reads that of all earlier releases.
package clusterformat

// Version numbers the formats of a cluster. Versions 0 to 3 belong to the releases before 0.4.0.
type Version uint32

const (
	// Oldest is the version of release 0.4.0.
	Oldest Version = 4
	// SessionExtensions adds the extensions of a session to its log records and index entries.
	SessionExtensions Version = 5
	// Exclusions lets two voters exclude the third. Release 0.4.0 would ignore the record of that in its WAL.
	Exclusions Version = 5
	// PackedExtents lets flushes and merges compress small commits together.
	PackedExtents Version = 5
	// Newest is the version of this binary.
	Newest = SessionExtensions
)
