package format

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

const manifestMagic = "QCMANIF"

// Manifest is shared between tasks and must not be modified. Changes produce a new one.
type Manifest = formatpb.Manifest

// NewManifest returns the manifest of an empty partition. Both hashes are inclusive.
func NewManifest(generation, firstHash, lastHash uint64) *Manifest {
	return &Manifest{Generation: generation, FirstHash: firstHash, LastHash: lastHash}
}

// EncodeManifest returns the header, the protobuf encoding and a CRC-32C of both. It is deterministic.
func EncodeManifest(manifest *Manifest) []byte {
	size := HeaderSize + manifest.SizeVT()
	data := appendHeader(make([]byte, 0, size+crc32.Size), manifestMagic, GetRunsVersion(manifest.Runs...))[:size]
	_, _ = manifest.MarshalToSizedBufferVT(data[HeaderSize:]) // It fails only for field types that the schema lacks.
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

// GetRunsVersion returns the highest format version of runs, each of which may be nil.
func GetRunsVersion(runs ...*formatpb.Run) byte {
	var version byte = PlainVersion
	for _, run := range runs {
		switch {
		case run.GetHasExtensions() || run.GetHasPackedExtents():
			version = max(version, ExtensionsVersion)
		case run.GetHasMetadata():
			version = max(version, MetadataVersion)
		default:
			version = max(version, SelectVersion(run.GetHasSegments()))
		}
	}
	return version
}

// HasSegments reports whether the entries of a run of manifest consist of segments.
func HasSegments(manifest *Manifest) bool {
	return slices.ContainsFunc(manifest.GetRuns(), (*formatpb.Run).GetHasSegments)
}

// DecodeManifest verifies and decodes the result of EncodeManifest.
func DecodeManifest(data []byte) (*Manifest, error) {
	size := len(data) - crc32.Size
	if size < HeaderSize || crc32.Checksum(data[:size], castagnoliTable) != binary.LittleEndian.Uint32(data[size:]) {
		return nil, newCorruptionError("manifest of %d bytes has an invalid checksum", len(data))
	}
	if err := validateHeader(data, manifestMagic); err != nil {
		return nil, err
	}
	manifest := &Manifest{}
	if err := manifest.UnmarshalVT(data[HeaderSize:size]); err != nil {
		return nil, newCorruptionError("manifest: %v", err)
	}
	if err := validateManifest(manifest); err != nil {
		return nil, err
	}
	return manifest, nil
}

func validateManifest(manifest *Manifest) error {
	if manifest.FirstHash > manifest.LastHash {
		return newCorruptionError("manifest range %v is empty", keyspace.GetRange(manifest))
	}
	for _, run := range manifest.Runs {
		if err := validateTable(run.File, run.Sessions); err != nil {
			return err
		}
		for _, table := range GetHashTables(run) {
			if err := validateTable(run.File, table); err != nil {
				return err
			}
		}
		if !isSectionValid(run.File, run.ObjectTableOffset, run.ObjectCount, objectRecordSize) {
			return newCorruptionError("object table with offset %d and %d objects exceeds its file of %d bytes",
				run.ObjectTableOffset, run.ObjectCount, run.File.Size)
		}
	}
	for _, section := range manifest.DedupSections {
		if err := validateTable(section.File, section.Records); err != nil {
			return err
		}
	}
	return nil
}

func validateTable(file *formatpb.IndexFile, table *formatpb.IndexTable) error {
	if file == nil || table == nil || file.Size < HeaderSize || file.Size > maxFileSize ||
		table.Height > maxTableHeight || table.FilterBlockCount < 1 || table.EntryCount < 0 ||
		table.EntryCount > file.Size ||
		!isSectionValid(file, table.RootOffset, table.RootLength, 1) ||
		!isSectionValid(file, table.FilterOffset, table.FilterBlockCount, filterBlockSize) {
		return newCorruptionError("table {%v} is invalid in file {%v}", table, file)
	}
	return nil
}

func isSectionValid(file *formatpb.IndexFile, offset, count, elementSize int64) bool {
	return offset >= 0 && count >= 0 && offset <= file.Size && count <= (file.Size-offset)/elementSize
}

// copyManifest returns a copy whose slices can be changed. It shares their immutable elements.
func copyManifest(manifest *Manifest, logIndex uint64) *Manifest {
	return &Manifest{
		Generation: manifest.Generation, FirstHash: manifest.FirstHash, LastHash: manifest.LastHash,
		Depth: manifest.Depth, LogIndex: logIndex, FlushedIndex: manifest.FlushedIndex,
		LastVersion: manifest.LastVersion, DedupWatermark: manifest.DedupWatermark, Fence: manifest.Fence,
		HistoryVersion: manifest.HistoryVersion, UncertainVersions: manifest.UncertainVersions,
		ExpiryWindow: manifest.ExpiryWindow, DedupLoss: manifest.DedupLoss,
		DedupWatermarkGaps: manifest.DedupWatermarkGaps, ClockSamples: manifest.ClockSamples,
		LastCommitTime: manifest.LastCommitTime, EarlierHistories: manifest.EarlierHistories,
		Runs:          slices.Clone(manifest.Runs),
		DedupSections: slices.Clone(manifest.DedupSections),
		DeleteList:    slices.Clone(manifest.DeleteList), InheritedReplacements: manifest.InheritedReplacements,
	}
}

// SplitManifest returns the manifests of the two halves of a range with at least two hashes. They
// inherit the runs, deduplication sections and unconfirmed replacements. The keys on the parent's delete
// list are left to the collection of the parent's objects.
func SplitManifest(manifest *Manifest, logIndex uint64) (left, right *Manifest) {
	newChild := func(firstHash, lastHash uint64) *Manifest {
		child := copyManifest(manifest, logIndex)
		child.FirstHash, child.LastHash, child.DeleteList, child.Fence = firstHash, lastHash, nil, nil
		child.InheritedReplacements = ListUnconfirmedReplacements(manifest)
		child.Depth++
		for index, run := range child.Runs {
			run = run.CloneVT()
			run.LiveBytes /= 2
			run.RewriteCredit /= 2
			run.ReclaimableBytes /= 2
			child.Runs[index] = run
		}
		return child
	}
	middleHash := manifest.FirstHash + (manifest.LastHash-manifest.FirstHash)/2
	return newChild(manifest.FirstHash, middleHash), newChild(middleHash+1, manifest.LastHash)
}

// GetIndexFiles returns the distinct files of the runs and deduplication sections.
func GetIndexFiles(manifest *Manifest) []*formatpb.IndexFile {
	files := make([]*formatpb.IndexFile, 0, len(manifest.Runs)+len(manifest.DedupSections))
	runFiles := make(map[ObjectID]bool, len(manifest.Runs))
	for _, run := range manifest.Runs {
		runFiles[GetFileID(run.File)] = true
		files = append(files, run.File)
	}
	for _, section := range manifest.DedupSections {
		if !runFiles[GetFileID(section.File)] {
			files = append(files, section.File)
		}
	}
	return files
}

// GetOldestPendingErasure returns the time of the oldest flushed removal whose bytes may still be in
// the bucket, or 0.
func GetOldestPendingErasure(manifest *Manifest) (oldestTime int64) {
	for _, run := range manifest.Runs {
		oldestTime = GetOlderTime(oldestTime, getPendingRemovalTime(run))
	}
	for _, section := range manifest.DedupSections {
		oldestTime = GetOlderTime(oldestTime, section.GetOldestDeleteTime())
	}
	for _, batch := range manifest.DeleteList {
		oldestTime = GetOlderTime(oldestTime, batch.OldestRemovalTime)
	}
	return oldestTime
}

// GetStoredBytes returns the size of the partition's commits in the bucket. After a split it is an
// estimate until the inherited runs are rewritten.
func GetStoredBytes(manifest *Manifest) (size int64) {
	for _, run := range manifest.Runs {
		size += run.LiveBytes
	}
	return size
}

// GetRunIndexSize returns the size of the run's sections in its index file.
func GetRunIndexSize(run *formatpb.Run) int64 {
	return run.ObjectTableOffset + run.ObjectCount*objectRecordSize
}

// ContainsWriter reports whether writers, the DataRanges or EncryptedRanges of a run, has hashRange.
func ContainsWriter(writers []*formatpb.PartitionRange, hashRange keyspace.Range) bool {
	return slices.ContainsFunc(writers, func(other *formatpb.PartitionRange) bool {
		return keyspace.GetRange(other) == hashRange
	})
}

// GetWriterList returns the field of run that must name the writer of object.
func GetWriterList(run *formatpb.Run, object Object) *[]*formatpb.PartitionRange {
	if object.IsEncrypted {
		return &run.EncryptedRanges
	}
	return &run.DataRanges
}
