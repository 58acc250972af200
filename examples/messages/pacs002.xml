<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10">
  <FIToFIPmtStsRpt>
    <GrpHdr>
      <MsgId>EXAMPLE-0002</MsgId>
      <CreDtTm>2027-01-04T09:15:01Z</CreDtTm>
    </GrpHdr>
    <TxInfAndSts>
      <StsId>ANSWER-1</StsId>
      <OrgnlEndToEndId>ORDER-4471</OrgnlEndToEndId>
      <OrgnlUETR>3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908</OrgnlUETR>
      <TxSts>RJCT</TxSts>
      <StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>
      <InstdAgt><FinInstnId><BICFI>BKAAZZ00</BICFI></FinInstnId></InstdAgt>
    </TxInfAndSts>
  </FIToFIPmtStsRpt>
</Document>
