#include "cluster/config_file.h"

#include <gmock/gmock.h>
#include <boost/algorithm/string/replace.hpp>

#include "runtime/config_storage.h"
#include "support/temporary_directory.h"

namespace firn {
namespace {

using testing::HasSubstr;

constexpr std::string_view kText = R"(cluster_id = "lab"
lease_duration = "1.5s"

[[nodes]]
id = 1
name = "meta-1"
role = "meta"
address = "[::1]:7001"

[[nodes]]
id = 2
name = "archive-1"
role = "Archive"
address = "tape.example:7002"
)";

std::string GetErrorWith(std::string_view original, std::string_view replacement) {
  return ParseConfig(boost::replace_first_copy(std::string(kText), original, replacement), "file").status().message();
}

std::string GetErrorWithLine(std::string_view line) { return GetErrorWith("lease_duration = \"1.5s\"", line); }

TEST(ConfigFileTest, AbsentKeysKeepTheirDefaults) {
  const ClusterConfig config = *ParseConfig(kText, "file");
  EXPECT_EQ(config.lease_duration, 1500ms);
  EXPECT_EQ(config.purge_delay, ClusterConfig().purge_delay);
  EXPECT_EQ(config.nodes.at(1).role, kArchiveRole);
}

TEST(ConfigFileTest, AcceptsCrlfAndAByteOrderMark) {
  const std::string text = "\xef\xbb\xbf" + boost::replace_all_copy(std::string(kText), "\n", "\r\n");
  EXPECT_EQ(FormatConfig(*ParseConfig(text, "file")), FormatConfig(*ParseConfig(kText, "file")));
}

TEST(ConfigFileTest, EditsOfNodesKeepTheOtherText) {
  const std::string text = "# Lab\r\n" + boost::replace_all_copy(std::string(kText), "\n", "\r\n");
  const NodeConfig added{3, "data-1", kDataRole, "tape.example:7002", "rack-1", /*is_added=*/true};
  const std::string edited = *MarkNodeRemoved(text, 2) + FormatNodeTable(added);
  EXPECT_TRUE(edited.starts_with("# Lab\r\n"));
  EXPECT_EQ(*MarkNodeRemoved(edited, 2), edited);
  const ClusterConfig config = *ParseConfig(edited, "file");
  EXPECT_FALSE(config.nodes.at(0).is_removed);
  EXPECT_TRUE(config.nodes.at(1).is_removed);
  EXPECT_EQ(FormatNodeTable(config.nodes.at(2)), FormatNodeTable(added));
}

TEST(ConfigFileTest, LoadsWhatItSaved) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "cluster.toml";
  EXPECT_THAT(LoadConfig(path).status().message(), HasSubstr(path.native()));
  ClusterConfig config = *ParseConfig(kText, "file");
  config.restore_on_open = true;
  config.archive_bandwidth = 1025;
  ASSERT_TRUE(SaveConfig(config, path).ok());
  const std::string saved_text = FormatConfig(config);
  config.shard_count = 0;
  EXPECT_FALSE(SaveConfig(config, path).ok());
  const ClusterConfig loaded = *LoadConfig(path);
  EXPECT_EQ(FormatConfig(loaded), saved_text);
  EXPECT_TRUE(loaded.restore_on_open);
  EXPECT_EQ(loaded.archive_bandwidth, 1025);
}

TEST(ConfigFileTest, ErrorNamesTheKeyAndValue) {
  EXPECT_EQ(GetErrorWithLine("shards = 4"), "file: line 2: shards = 4: unknown key");
  for (const std::string line :
       {"shard_count = 0", "shard_count = -1", "shard_count = 65536", "shard_count = 4294967297", "shard_count = \"4\"",
        "restore_on_open = 1", "purge_delay = 5", "purge_delay = \"soon\"", "lease_duration = \"0s\"",
        "archive_bandwidth = \"0B\"", "archive_drive_count = 0", "format_version = 2"}) {
    EXPECT_THAT(GetErrorWithLine(line), HasSubstr(line + ": "));
  }
  EXPECT_THAT(GetErrorWithLine("shard_count 4"), HasSubstr("file: line 2: shard_count 4: "));
  EXPECT_THAT(GetErrorWithLine("purge_delay = \u201c7d\u201d"), HasSubstr("typographic quotes"));
}

TEST(ConfigFileTest, ReadsAndWritesTheBackendOfANode) {
  const auto parse = [](std::string_view keys) {
    return ParseConfig(std::string(kText) + "[nodes.archive]\n" + std::string(keys), "file");
  };
  const ClusterConfig config =
      *parse("backend = \"S3\"\nendpoint = \"https://s3.example/\"\ncredentials_file = \"/keys\"\nseal_delay = \"1m\"");
  const ClusterConfig saved = *ParseConfig(*MarkNodeRemoved(FormatConfig(config), 2), "file");
  EXPECT_EQ(saved.nodes.at(1).archive.kind, ArchiveBackendConfig::Kind::kS3);
  EXPECT_EQ(saved.nodes.at(1).archive.seal_delay, 1min);
  EXPECT_THAT(parse("command = \"/archive.sh\"").status().message(), HasSubstr("needs backend = \"command\""));
  EXPECT_THAT(parse("backend = \"command\"\ncommand = \"archive.sh\"").status().message(), HasSubstr("absolute path"));
  EXPECT_THAT(parse("purge_delay = \"1s\"").status().message(), HasSubstr("before the first [[nodes]]"));
  for (const char* line : {"endpoint = \"https://user:hunter2@s3.example\"", "secret_access_key = \"hunter2\""}) {
    EXPECT_THAT(parse(std::string("backend = \"s3\"\n") + line).status().message(),
                testing::AllOf(HasSubstr("nodes.archive"), testing::Not(HasSubstr("hunter2"))));
  }
}

TEST(ConfigFileTest, ChecksTheNodes) {
  EXPECT_THAT(GetErrorWith("id = 2", "id = 1"), HasSubstr("nodes.id = 1: must be unique"));
  EXPECT_THAT(GetErrorWith("id = 2", "port = 2"), HasSubstr("port = 2: unknown key"));
  EXPECT_THAT(GetErrorWith("id = 2", "ID = 2"), HasSubstr("ID = 2: keys are case-sensitive; write id"));
  EXPECT_THAT(GetErrorWith("id = 2", "id = 2\nshard_count = 4"), HasSubstr("must come before the first [[nodes]]"));
  EXPECT_THAT(GetErrorWith("role = \"Archive\"", ""), HasSubstr("line 10: [[nodes]] lacks the key role"));
  EXPECT_THAT(GetErrorWith("Archive", "client"), HasSubstr("clients are not listed"));
  EXPECT_THAT(GetErrorWith("archive-1", "../x"), HasSubstr("nodes.name = \"../x\""));
  EXPECT_THAT(GetErrorWith("\"meta\"", "\"data\""), HasSubstr("at least one needs role = \"meta\""));
  for (const std::string address : {"host", "host:", ":1", "host:0", "host:65536", "host:1x", "::1:80"}) {
    EXPECT_THAT(GetErrorWith("[::1]:7001", address), HasSubstr("nodes.address = \"" + address));
  }
}

TEST(ConfigFileTest, DisksAreValidatedAndEditedInPlace) {
  const std::string nodes =
      "cluster_id = \"c\"\r\n[[nodes]]\r\nid = 1\r\nname = \"m\"\r\nrole = \"meta\"\r\naddress = \"h:1\"\r\n"
      "[[nodes]]\r\nid = 2\r\nname = \"d\"\r\nrole = \"data\"\r\naddress = \"h:2\"\r\n";
  const auto list_disks = [](const std::string& text) { return ParseConfig(text, "file")->nodes[1].disks; };
  EXPECT_THAT(list_disks(*SetDiskListed(nodes, 2, "/a/", true)), testing::ElementsAre(".", "/a"));
  const std::string text =
      *SetDiskListed("\xef\xbb\xbf" + nodes + "disks = [\"/\u00e4\", '/b/']  # kept\r\n", 2, "/b", false);
  EXPECT_THAT(list_disks(text), testing::ElementsAre("/\u00e4"));
  EXPECT_THAT(text, testing::EndsWith("]  # kept\r\n"));
  const std::string bays = nodes + "disks = [  # front\n  '/a',  # bay 1\n  '/b',  # bay 2\n  '/c'  # bay 3\n]\n";
  EXPECT_EQ(*SetDiskListed(bays, 2, "/b", false), nodes + "disks = [  # front\n  '/a',  # bay 1\n  '/c'  # bay 3\n]\n");
  EXPECT_THAT(*SetDiskListed(bays, 2, "/d", true), testing::EndsWith("# bay 2\n  '/c',  # bay 3\n  \"/d\",\n]\n"));
  for (const char* list :
       {"['/a','/b']", "[ '/a' , '/b' , ]", "['/a' # x, y\r\n, '/b'\r\n]", "[\n'/a', '/b', # ]\n]"}) {
    const std::string listed = nodes + "disks = " + list;
    EXPECT_THAT(list_disks(*SetDiskListed(listed, 2, "/c", true)), testing::ElementsAre("/a", "/b", "/c")) << list;
    EXPECT_THAT(list_disks(*SetDiskListed(listed, 2, "/a", false)), testing::ElementsAre("/b")) << list;
    EXPECT_THAT(list_disks(*SetDiskListed(listed, 2, "/b", false)), testing::ElementsAre("/a")) << list;
  }
  for (const auto& [value, message] : {std::pair("[]", "one or more strings"),
                                       {"\"/a\"", "one or more strings"},
                                       {"[\"/a\", \"/a/\"]", "listed twice"},
                                       {"[\"/srv/*\"]", "is a pattern"},
                                       {"[\"a/../..\"]", "inside the data directory"}}) {
    EXPECT_THAT(ParseConfig(nodes + "disks = " + value, "file").status().message(), testing::HasSubstr(message));
  }
}

}  // namespace
}  // namespace firn
