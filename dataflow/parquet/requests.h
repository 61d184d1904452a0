// The requests that `epocharray-parquet` answers. Each throws an exception that says what is wrong.
#pragma once

#include "dataflow/parquet/message.h"

namespace epocharray::parquet_link {

/// For `path`: its `columns`, the names that are `left_out`, the rows of its `groups`, and its
/// `annotations` and `astropy` description. Text has no width yet. `has_null` is false only where
/// the file's statistics prove that.
Message describe(const Message& request);
/// For `columns` in one `group` of `path`: the `longest` and the `shortest` text or list of each.
Message measure(const Message& request);
/// `count` rows of `columns`, from row `first` of a `group` of `path` on, one column after another.
/// It is quickest if each request begins at or soon after the end of the last.
Message read(const Message& request);

/// Makes a row group of `count` rows of `columns`, which is to lie at `offset` of its file. The
/// answer has its bytes, and then `footer_bytes` that describe them.
Message encode(const Message& request);
/// Makes the end of a file of `columns` and `annotations`, from footers of those `sizes`.
Message conclude(const Message& request);

}  // namespace epocharray::parquet_link
