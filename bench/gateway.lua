-- For wrk. Its arguments are a token, a file of customers, and how many of them go in one call.
local calls, turn = {}, 0

function init(arguments)
  local headers = { Authorization = "Bearer " .. arguments[1], ["Content-Type"] = "application/json" }
  local per_call, ids = tonumber(arguments[3]), {}
  for id in io.lines(arguments[2]) do
    table.insert(ids, '"' .. id .. '"')
    if #ids == per_call then
      local path, body = "/v1/score", '{"customer_id":' .. ids[1] .. "}"
      if per_call > 1 then
        path, body = "/v1/score/batch", '{"customer_ids":[' .. table.concat(ids, ",") .. "]}"
      end
      table.insert(calls, wrk.format("POST", path, headers, body))
      ids = {}
    end
  end
end

function request()
  turn = turn % #calls + 1
  return calls[turn]
end

function done(summary, latency)
  print(string.format("%d %d %.1f", summary.requests, summary.errors.status, latency:percentile(99) / 1000))
end
