<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.09">
  <FIToFIPmtCxlReq>
    <Assgnmt>
      <Id>GOLDEN-56</Id>
      <Assgnr><Agt><FinInstnId><BICFI>GLDAZZ00</BICFI></FinInstnId></Agt></Assgnr>
      <Assgne><Agt><FinInstnId><BICFI>GLDBZZ00</BICFI></FinInstnId></Agt></Assgne>
      <CreDtTm>2025-01-04T10:00:00Z</CreDtTm>
    </Assgnmt>
    <Undrlyg>
      <TxInf>
        <CxlId>RECALL-1</CxlId>
        <OrgnlEndToEndId>E2E-3</OrgnlEndToEndId>
        <OrgnlUETR>3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908</OrgnlUETR>
        <OrgnlIntrBkSttlmAmt Ccy="EUR">125.50</OrgnlIntrBkSttlmAmt>
        <CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf>
      </TxInf>
    </Undrlyg>
  </FIToFIPmtCxlReq>
</Document>
