#pragma once

#include "proto/meta_state.pb.h"

// The changes of the effects of logged commands. Each applies to the entries from one command version on, so that an
// old log replays to the same state. versions.cc assigns the command versions to feature levels.
namespace firn::rules {

struct Rule {
  constexpr bool AppliesTo(pb::CommandVersion entry_version) const { return entry_version >= first_version; }

  pb::CommandVersion first_version;
};

inline constexpr Rule kPrivilegesAreStrict{pb::COMMAND_VERSION_STRICT_PRIVILEGES};

inline constexpr Rule kPolicyArchivesSparseFiles{pb::COMMAND_VERSION_SPARSE_ARCHIVES};

inline constexpr Rule kSurplusLocationsAreIgnored{pb::COMMAND_VERSION_DELETION_RECORDS};

inline constexpr Rule kInodesListParents{pb::COMMAND_VERSION_PARENTS};
inline constexpr Rule kReleasesKeepLastUseTimes{pb::COMMAND_VERSION_PARENTS};

inline constexpr Rule kEntriesAreCounted{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kExtentsHaveABudget{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kExtentsHaveChunkLengths{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kImplicitModeChangesAreChecked{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kLinkedFilesMaySpanProjects{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kLostFidsAreSkipped{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kOtherNamesHaveHints{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kOutdatedConflictsAreIgnored{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kPinsOutlastResidentData{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kPolicyArchivesReleasedFiles{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kPositionsHaveFidSequences{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kProjectQuotaIsACheckResult{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kReleasesRemovePins{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kRepeatedImportsMustBeClean{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kReplacedBytesAreCounted{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kRestoreReservationsShrink{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kRestoredImportsAreArchived{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kStepsAreStamped{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kVisibleRecordsCountAsChanges{pb::COMMAND_VERSION_FORMAT_3};
inline constexpr Rule kWriteAccessIncludesSearch{pb::COMMAND_VERSION_FORMAT_3};

inline constexpr Rule kAbortedRestoresReleaseTheirParts{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kAppendsAreDistinguished{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kDetachedImportsNameTheirDeletion{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kGrowthChangesLayoutGeneration{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kIntentsCountAsChanges{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kNameHintsAreKeptCurrent{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kPinnedSizesAreCapped{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kProjectMovesCheckMovedUsage{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kReclamationsAreIndexed{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kReleasesUnpinDuringActions{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kRestoresListEachVolumeOnce{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kSameSizeTruncationsSupersedeWrites{pb::COMMAND_VERSION_FORMAT_3_REVISED};
inline constexpr Rule kUnlinkedProjectsAreReviewed{pb::COMMAND_VERSION_FORMAT_3_REVISED};

inline constexpr Rule kChangeTimesIncrease{pb::COMMAND_VERSION_FORMAT_3_SECOND_REVISION};
inline constexpr Rule kLocksOutliveMappings{pb::COMMAND_VERSION_FORMAT_3_SECOND_REVISION};
inline constexpr Rule kParentListsOverflow{pb::COMMAND_VERSION_FORMAT_3_SECOND_REVISION};

inline constexpr Rule kEmptyChangesRemovePrivileges{pb::COMMAND_VERSION_FORMAT_4};
inline constexpr Rule kFlagsOfUsersAreTracked{pb::COMMAND_VERSION_FORMAT_4};
inline constexpr Rule kGenerationEndsAreRecorded{pb::COMMAND_VERSION_FORMAT_4};
inline constexpr Rule kPinTotalsCoverAllInodes{pb::COMMAND_VERSION_FORMAT_4};
inline constexpr Rule kPolicyArchivesEmptiedFiles{pb::COMMAND_VERSION_FORMAT_4};
inline constexpr Rule kRelocationsRenewRejectedCopies{pb::COMMAND_VERSION_FORMAT_4};
inline constexpr Rule kReplacedFilesFreeProjectQuota{pb::COMMAND_VERSION_FORMAT_4};
inline constexpr Rule kRequestersMayCancel{pb::COMMAND_VERSION_FORMAT_4};

inline constexpr Rule kRemovedChunksAreFenced{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kSameVersionTruncationsAreRecorded{pb::COMMAND_VERSION_FORMAT_5};

inline constexpr Rule kInventoriesAreIndexed{pb::COMMAND_VERSION_INVENTORY_INDEXES};

inline constexpr Rule kRecoveriesRestartClasses{pb::COMMAND_VERSION_CLASSES};
inline constexpr Rule kResidentBytesHaveLimits{pb::COMMAND_VERSION_CLASSES};

inline constexpr Rule kDeletionQueuesArePerUser{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kDirectoriesKeepTheirClass{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kDirectoryRenamesAreTimed{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kProtectionsAreKept{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kRecoveriesReportMoves{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kRestoresAndUnpinsAreUses{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kUndecidedFidsAreNewer{pb::COMMAND_VERSION_FORMAT_5};

inline constexpr Rule kAllNewInodesInherit{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kOutcomesAreHashed{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kRestrictionsAreWitnessed{pb::COMMAND_VERSION_FORMAT_5};
inline constexpr Rule kSettingsCountAsChanges{pb::COMMAND_VERSION_FORMAT_5};

}  // namespace firn::rules
