#include "formats/input_listing.h"

#include "formats/reader_test_fixture.h"

namespace coreset {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class InputListingTest : public ReaderTestFixture {
 protected:
  void create_files(std::initializer_list<std::string> names) const {
    for (const std::string& name : names) {
      fs::create_directories(get_path(name).parent_path());
      static_cast<void>(write_file(name, "x"));
    }
  }

  [[nodiscard]] std::vector<std::string> list_names(std::string_view root = "") const {
    std::vector<std::string> names;
    // GCC 15 leaks an initializer list in a range expression that throws.
    const std::vector roots{get_path(root)};
    for (const fs::path& path : list_input_files(roots)) {
      names.push_back(path.lexically_relative(get_path("")));
    }
    return names;
  }

  [[nodiscard]] std::string get_refusal(std::string_view root = "") const {
    return capture_refusal([&] { static_cast<void>(list_names(root)); });
  }
};

TEST_F(InputListingTest, NumbersInNamesAreOrderedByValue) {
  create_files({"shard_10.npy", "shard_2.npy", "shard_02.npy", "day=9/a.csv", "day=10/a.csv", "day=9.csv"});
  EXPECT_THAT(list_names(),
              ElementsAre("day=9/a.csv", "day=9.csv", "day=10/a.csv", "shard_02.npy", "shard_2.npy", "shard_10.npy"));
}

TEST_F(InputListingTest, OnlyEntriesWithoutCommittedRowsAreSkipped) {
  create_files({"_day=0/part-0.parquet", "_common_metadata", "_temporary/0/part-0.parquet", ".part-0.crc", "README",
                "readme.txt", "data.md", "_rows.npy", "notes.csv", "rows.orc", "_rows.orc", "_docs/a.txt", "_SUCCESS"});
  EXPECT_THAT(list_names(), ElementsAre("_day=0/part-0.parquet", "_rows.npy", "_rows.orc", "notes.csv", "rows.orc"));
  create_files({"_backup/rows.npy"});
  EXPECT_THAT(get_refusal(), HasSubstr("_backup/rows.npy"));
}

TEST_F(InputListingTest, DataFileWhoseNameResemblesADocumentIsNotSkipped) {
  create_files(
      {"SHA256SUMS", "SHA256SUMS.asc", "LICENSE-2.0.txt", "basket_sums.csv.bz2", "basket_sums.txt", "notes_1.npz"});
  EXPECT_THAT(list_names(), ElementsAre("basket_sums.csv.bz2", "basket_sums.txt", "notes_1.npz"));
}

TEST_F(InputListingTest, DocumentWithALanguageOrMarkupExtensionIsSkipped) {
  create_files({"README.markdown", "README.en.txt", "README.zh-CN", "LICENSE.MIT", "NOTICE.pt_BR.txt", "CHANGELOG.adoc",
                "license_plates.npz", "notes.gz"});
  EXPECT_THAT(list_names(), ElementsAre("license_plates.npz", "notes.gz"));
}

TEST_F(InputListingTest, ChecksumsSignaturesAndOfficeDocumentsAreSkipped) {
  create_files({"checksums.sha512", "checksums.json", "file_checksums.txt", "data.md5sums", "SHA256SUMS.minisig",
                "sums-r-00000", "shop.org", "CKSUMS", "NOTES.doc", "notes.odt", "notes.json", "rows.npy"});
  create_files({"SHA256SUMS.txt.asc", "checksums.sha256sum", "checksums.md5sum", "checksums.sfv", "checksums.crc32",
                "CHECKSUMS.b2", "B3SUMS", "SHA3-256SUMS", "NOTES.htm"});
  EXPECT_THAT(list_names(), ElementsAre("notes.json", "rows.npy", "shop.org", "sums-r-00000"));
}

TEST_F(InputListingTest, NoFileIsListedTwice) {
  create_files({"v1/rows.npy", ".objects/blob"});
  fs::create_directory_symlink("v1", get_path("latest"));
  fs::create_directory_symlink("..", get_path("v1/parent"));
  fs::create_symlink("v1/rows.npy", get_path("alias.npy"));
  fs::create_symlink(".objects/blob", get_path("annexed.npy"));
  EXPECT_THAT(list_names(), ElementsAre("annexed.npy", "v1/rows.npy"));
  EXPECT_THAT(
      capture_refusal([&] { static_cast<void>(list_input_files(std::vector{get_path("v1"), get_path("latest")})); }),
      HasSubstr("named twice"));
  fs::create_hard_link(get_path("v1/rows.npy"), get_path("copy.npy"));
  EXPECT_THAT(get_refusal(), HasSubstr("named twice"));
}

TEST_F(InputListingTest, TablesWithSupersededFilesAreRefusedByName) {
  create_files({"delta/_delta_log/0.json", "delta/data/a.parquet", "iceberg/metadata/00001-ab.metadata.json",
                "iceberg/data/a.parquet", "hudi/.hoodie/hoodie.properties", "hudi/data/a.parquet",
                "paimon/snapshot/snapshot-1", "paimon/data/a.parquet", "stream/_spark_metadata/0",
                "stream/data/a.parquet", "dbio/data/_committed_1", "dbio/data/_started_2", "dbio/data/a.parquet"});
  for (const auto& [root, format_name] : std::vector<std::pair<std::string, std::string>>{{"delta", "Delta Lake"},
                                                                                          {"iceberg", "Iceberg"},
                                                                                          {"hudi", "Hudi"},
                                                                                          {"paimon", "Paimon"},
                                                                                          {"stream", "Streaming"},
                                                                                          {"dbio", "Databricks"}}) {
    for (const char* suffix : {"", "/data", "/data/a.parquet"}) {
      EXPECT_THAT(get_refusal(root + suffix), HasSubstr(format_name)) << root << suffix;
    }
  }
  create_files({"lake/ducklake-01.parquet", "hive/delta_0000001_0000001/a.parquet", "plain/metadata/a.parquet"});
  EXPECT_THAT(get_refusal("lake"), HasSubstr("DuckLake"));
  EXPECT_THAT(get_refusal("hive"), HasSubstr("Hive ACID"));
  EXPECT_THAT(list_names("plain"), ElementsAre("plain/metadata/a.parquet"));
}

}  // namespace
}  // namespace coreset
